/** What a ranking and a list of ticks have in common. */
import { useLayoutEffect, useRef } from "preact/hooks";
import type { Contest } from "../protocol/manifest.ts";
import { guardTaps } from "../ui/taps.ts";
import { OptionName, Own, useText } from "../ui/text.tsx";
import { Correction, Wording } from "../ui/wording.tsx";

export interface MarkingProps {
  contest: Contest;
  /** The options, from 1, in the order to show them. */
  order: readonly number[];
  marked: readonly number[];
  /** The most options that may be marked. */
  most: number;
  /** The URLs of the photographs that have come, by their hashes. */
  photos: ReadonlyMap<string, string>;
  /** `said` is what a screen reader says of the change. */
  onChange: (marked: readonly number[], said: string) => void;
}

/** An option's name, and a candidate's photograph. Its room is kept from the start, so no row moves when it comes. */
export function Label({ contest, option, photos }: Pick<MarkingProps, "contest" | "photos"> & { option: number }) {
  const hash = contest.candidates?.[option - 1]?.photo;
  const photo = hash && photos.get(hash);
  return (
    <>
      <OptionName contest={contest} option={option} />
      {hash && <span class="photo">{photo && <img src={photo} alt="" />}</span>}
    </>
  );
}

/** What stands under a candidate's name: their tags, any correction to it, and their statement. */
export function Statement({ contest, option }: { contest: Contest; option: number }) {
  const text = useText();
  if (!contest.candidates) return null;
  const candidate = contest.candidates[option - 1];
  if (!candidate) return <p class="under muted">{text.t("reopenHelp")}</p>;
  const statement = { contest, candidate: option, long: true };
  const { text: words, original } = text.wording(statement);
  return (
    <>
      {candidate.tags && (
        <p class="under tags">
          {candidate.tags.map((tag) => (
            <Own key={tag} text={tag} />
          ))}
        </p>
      )}
      <Correction contest={contest} candidate={option} />
      {(words || original) && (
        <details>
          <summary aria-label={text.t("statementOf", { name: text.option(contest, option).text })}>
            {text.t("statement")}
          </summary>
          <p class="prose">
            <Wording {...statement} />
          </p>
          <Correction {...statement} />
        </details>
      )}
    </>
  );
}

/** Says, under the option that the member chose last, that it was one too many. */
export function TooMany() {
  const message = useRef<HTMLParagraphElement>(null);
  // The bar at the bottom has no fixed height, since its words wrap in some languages.
  useLayoutEffect(() => {
    const limit = Math.min(innerHeight, document.querySelector(".pager")?.getBoundingClientRect().top ?? Infinity);
    const hidden = (message.current?.getBoundingClientRect().bottom ?? 0) - limit;
    if (hidden <= 0) return;
    scrollBy(0, Math.ceil(hidden));
    guardTaps();
  }, []);
  return (
    <p class="error" role="alert" ref={message}>
      {useText().t("tooMany")}
    </p>
  );
}
