import type { ComponentChildren } from "preact";
import { useMemo } from "preact/hooks";
import type { Election } from "../protocol/manifest.ts";
import { Text, TextContext, useText } from "../ui/text.tsx";

/** Has all within it take its wording from a round's manifest. */
export function InRound({ election, children }: { election: Election; children: ComponentChildren }) {
  const outer = useText();
  const text = useMemo(() => new Text(outer.language, election.manifest), [outer, election]);
  return <TextContext.Provider value={text}>{children}</TextContext.Provider>;
}

/** The titles of a round's contests. */
export function Titles({ election: { manifest } }: { election: Election }) {
  return <bdi lang={manifest.language}>{manifest.contests.map(({ title }) => title).join(" · ")}</bdi>;
}
