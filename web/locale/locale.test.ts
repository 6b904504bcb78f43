import assert from "node:assert/strict";
import { test } from "node:test";
import { chooseLanguage, LOCALES, Text, type Key } from "../ui/text.tsx";
import { en } from "./en.ts";

test("every language has its own words, and the same {names}, for each text", () => {
  const names = (text: string) => text.match(/\{\w+\}/g)?.sort();
  for (const [language, locale] of Object.entries(LOCALES)) {
    for (const [key, text] of Object.entries(locale?.messages ?? {})) {
      assert.deepEqual(names(text), names(en[key as Key]), `${language}: ${key}`);
      assert.equal(text === en[key as Key], language === "en", `${language}: ${key}`);
    }
  }
});

test("the reader gets the first of their languages that is on offer, or else the election's", () => {
  assert.equal(chooseLanguage(["", "fr-CA", "es-MX", "en"], ["cy", "en", "es"]), "es");
  assert.equal(chooseLanguage(["pt-BR"], ["en", "pt-PT", "pt-BR"]), "pt-BR");
  assert.equal(chooseLanguage(["fr"], ["cy", "en"]), "cy");
});

test("a name in a script of the other direction is set apart from its sentence", () => {
  assert.match(
    new Text("ar").t("changeWithdrawn", { contest: "Board", names: "Dee" }),
    /«\u2068Board\u2069»: \u2068Dee\u2069/,
  );
  assert.equal(new Text("en").list(["هدى", "سمير", "Dee"]), "\u2068هدى\u2069, \u2068سمير\u2069 and Dee");
});
