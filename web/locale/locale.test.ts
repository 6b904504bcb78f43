import assert from "node:assert/strict";
import { readdirSync, readFileSync } from "node:fs";
import { test } from "node:test";
import { chooseLanguage, LOCALES, Text, TEXTS, type Key } from "../ui/text.tsx";
import { ar, de, en, es, fr, pt } from "./all.ts";
import { en as boardOnly } from "./board/en.ts";
import { en as voting } from "./en.ts";
import { jargonIn, type JARGON } from "./jargon.ts";
import { en as meetingOnly } from "./meeting/en.ts";

Object.assign(TEXTS, { en, es, fr, de, pt, ar });

test("every language has its own words, and the same {names}, for each text", () => {
  const names = (text: string) => text.match(/\{\w+\}/g)?.sort();
  assert.deepEqual(Object.keys(LOCALES), Object.keys({ en, es, fr, de, pt, ar }));
  for (const [language, texts] of Object.entries({ en, es, fr, de, pt, ar })) {
    for (const [key, text] of Object.entries(texts)) {
      assert.deepEqual(names(text), names(en[key as Key]), `${language}: ${key}`);
      assert.equal(text === en[key as Key], language === "en", `${language}: ${key}`);
    }
  }
});

// The page's hash is shown only under "About this page", which is folded.
test("the voting page and the meeting page have no technical word", () => {
  const keys = (Object.keys({ ...voting, ...meetingOnly }) as Key[]).filter((key) => key !== "pageHash");
  for (const language of Object.keys(LOCALES) as (keyof typeof JARGON)[]) {
    for (const key of keys) {
      assert.equal(jargonIn(language, new Text(language).t(key)), undefined, `${language}: ${key}`);
    }
  }
});

// The steps of the operators' checklist are shown only once it is unfolded.
test("the results page has no technical word", () => {
  const keys = (Object.keys(boardOnly) as Key[]).filter((key) => !key.startsWith("next."));
  for (const language of Object.keys(LOCALES) as (keyof typeof JARGON)[]) {
    for (const key of keys) {
      assert.equal(jargonIn(language, new Text(language).t(key)), undefined, `${language}: ${key}`);
    }
  }
});

test("the voting page names no text that only another page has", () => {
  for (const folder of ["../vote/", "../ui/"].map((path) => new URL(path, import.meta.url))) {
    for (const file of readdirSync(folder)) {
      const source = readFileSync(new URL(file, folder), "utf8");
      for (const key of Object.keys({ ...boardOnly, ...meetingOnly }))
        assert.ok(!source.includes(`"${key}"`), `${file} names ${key}`);
    }
  }
});

test("the reader gets the first of their languages that is on offer, or else the election's", () => {
  assert.equal(chooseLanguage(["", "fr-CA", "es-MX", "en"], ["cy", "en", "es"]), "es");
  assert.equal(chooseLanguage(["pt-BR"], ["en", "pt-PT", "pt-BR"]), "pt-BR");
  for (const [wanted, offered, chosen] of [
    ["zh-TW", "en zh-Hans zh-Hant", "zh-Hant"],
    ["zh-hk", "zh zh-TW", "zh-TW"],
    ["zh-Hant", "zh-CN zh-HK", "zh-HK"],
    ["zh", "zh-Hant zh-Hans", "zh-Hans"],
    ["zh-TW", "en zh-Hans", "zh-Hans"],
    ["sr-Latn-RS", "sr sr-Latn", "sr-Latn"],
    ["pt-br", "pt-PT pt-BR", "pt-BR"],
  ] as const) {
    assert.equal(chooseLanguage([wanted], offered.split(" ")), chosen, wanted);
  }
  assert.equal(chooseLanguage(["fr"], ["cy", "en"]), "cy");
});

test("a name in a script of the other direction is set apart from its sentence", () => {
  assert.match(new Text("ar").t("changeContest", { name: "Board" }), /: \u2068Board\u2069/);
  assert.equal(new Text("en").list(["هدى", "سمير", "Dee"]), "\u2068هدى\u2069, \u2068سمير\u2069 and Dee");
});
