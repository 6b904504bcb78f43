/** Loads the page's own text in a language. The voting page holds only English, and names the others' files by hash. */
import { useState } from "preact/hooks";
import { folders, readByHash } from "../client/files.ts";
import { first, parseJson, persist } from "../client/nodes.ts";
import { primary, TEXTS } from "./text.tsx";
import { useTask } from "./watch.ts";

const MAX_LANGUAGE_SIZE = 2 ** 20;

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
