/** The search for one constituency's result, in an election that has too many to show at once. */
import type { ComponentChildren } from "preact";
import { useId, useMemo, useState } from "preact/hooks";
import type { Manifest } from "../protocol/manifest.ts";
import { Own, useText } from "../ui/text.tsx";
import { Panel } from "./panel.tsx";

/** A ballot has no more contests than this, and the page shows no more unasked. */
const MOST_CONTESTS_SHOWN = 100;
const MOST_MATCHES_SHOWN = 20;

export interface Constituency {
  readonly name: string;
  /** Indexes in the manifest. */
  readonly contests: readonly number[];
}

/** Sorts the contests into those that the page shows at once, and those that a reader looks up. */
export function sortContests({ contests }: Pick<Manifest, "contests">) {
  const shown: number[] = [];
  const named = new Map<string, number[]>();
  for (const [i, { constituency, classes, title }] of contests.entries()) {
    const name = constituency ?? (classes && contests.length > MOST_CONTESTS_SHOWN ? title : undefined);
    if (name === undefined) shown.push(i);
    else named.set(name, [...(named.get(name) ?? []), i]);
  }
  return { shown, constituencies: [...named].map(([name, contests]): Constituency => ({ name, contests })) };
}

/** Returns a text's words, without capitals, accents or punctuation. */
function wordsOf(text: string): string[] {
  const plain = text
    .normalize("NFKD")
    .replace(/[\p{Mn}'’]/gu, "")
    .toLowerCase();
  return plain.match(/[\p{L}\p{N}\p{M}]+/gu) ?? [];
}

/** Returns the indexes of the names that hold every word of a query, the shortest first. */
export function search(names: readonly string[], query: string): number[] {
  const wanted = wordsOf(query);
  const matches = names.flatMap((name, index) => {
    const joined = wordsOf(name).join(" ");
    return wanted.every((word) => joined.includes(word)) ? [{ index, length: wanted.length && joined.length }] : [];
  });
  return matches.sort((a, b) => a.length - b.length).map(({ index }) => index);
}

interface Props {
  all: readonly Constituency[];
  /** Draws the one that the reader has chosen. */
  children: (chosen: Constituency) => ComponentChildren;
}

export function FindConstituency({ all, children }: Props) {
  const { t, own, locale } = useText();
  const id = useId();
  const [query, setQuery] = useState("");
  const [chosen, setChosen] = useState<Constituency>();
  const matches = useMemo(() => {
    const names = all.map(({ name }) => [...new Set([name, own(name).text])].join(" "));
    return search(names, query).flatMap((index) => all[index] ?? []);
  }, [all, query, locale]);
  const listed = query.trim() || all.length <= MOST_MATCHES_SHOWN ? matches.slice(0, MOST_MATCHES_SHOWN) : [];
  function choose(constituency: Constituency) {
    setChosen(constituency);
    setQuery(own(constituency.name).text);
  }
  return (
    <>
      <Panel title={t("searchTitle")}>
        <form
          class="field"
          role="search"
          onSubmit={(event) => {
            event.preventDefault();
            if (listed[0]) choose(listed[0]);
          }}
        >
          <label for={id}>{t("searchLabel")}</label>
          <input
            id={id}
            type="search"
            dir="auto"
            autocomplete="off"
            value={query}
            onInput={(event) => {
              setChosen(undefined);
              setQuery(event.currentTarget.value);
            }}
          />
        </form>
        {!chosen && (
          <p class="muted" role="status">
            {t("searchCount", { n: matches.length })} {listed.length < matches.length && t("searchMore")}
          </p>
        )}
        {!chosen && listed.length > 0 && (
          <ul class="plain actions">
            {listed.map((constituency) => (
              <li key={constituency.name}>
                <button class="button" onClick={() => choose(constituency)}>
                  <Own text={constituency.name} />
                </button>
              </li>
            ))}
          </ul>
        )}
      </Panel>
      {chosen && children(chosen)}
    </>
  );
}
