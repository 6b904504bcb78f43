/** Loads the page's own text in a language. The voting page holds only English, and names the others' files by hash. */
import { useRef, useState } from "preact/hooks";
import { folders, readByHash } from "../client/files.ts";
import { first, parseJson, persist } from "../client/nodes.ts";
import { LOCALES, primary, TEXTS } from "./text.tsx";
import { useElapsed, useTask } from "./watch.ts";

const MAX_LANGUAGE_SIZE = 2 ** 20;

/** After this long without the reader's language, English is better than nothing. */
export const WORDLESS_MS = 4000;

/** Tells whether the page has its text in a language yet. Until it does, it speaks English. */
export function useLanguage(language: string, replicas: readonly string[]): boolean {
  const [, setLoaded] = useState("");
  const tag = primary(language);
  const urls = folders(replicas);
  useTask(
    async (signal) => {
      const hash = document.querySelector<HTMLMetaElement>(`meta[name="language-${CSS.escape(tag)}"]`)?.content;
      if (!hash || TEXTS[tag]) return;
      const ask = (folder: string, signal: AbortSignal) => readByHash(folder, hash, MAX_LANGUAGE_SIZE, signal);
      const bytes = await persist((signal) => first({ urls, ask, belief: Infinity }, signal), signal);
      TEXTS[tag] = parseJson(bytes) as (typeof TEXTS)[string];
      setLoaded(tag);
    },
    console.warn,
    [tag, urls.size],
  );
  return !!TEXTS[tag];
}

/** Tells whether the page should show no words yet, since its language is on the way. A screen that is `ready` and shown stays. */
export function useWordless(language: string, replicas: readonly string[], ready: boolean): boolean {
  const tag = primary(language);
  const overdue = useElapsed(WORDLESS_MS);
  const shown = useRef(false);
  // A page from disk has nowhere to ask until it has found the election.
  const coming = !!LOCALES[tag] && !TEXTS[tag] && folders(replicas).size > 0;
  const wordless = coming && !shown.current && !overdue;
  if (ready && !wordless) shown.current = true;
  return wordless;
}
