/** What a ranking and a list of ticks have in common. */
import type { ComponentChildren } from "preact";
import type { Contest } from "../protocol/manifest.ts";
import { Own, useText } from "../ui/text.tsx";

export interface MarkingProps {
  contest: Contest;
  /** The options, from 1, in the order to show them. */
  order: readonly number[];
  marked: readonly number[];
  /** `said` is what a screen reader says of the change. */
  onChange: (marked: readonly number[], said: string) => void;
}

export function Statement({ contest, option }: { contest: Contest; option: number }): ComponentChildren {
  const text = useText();
  const statement = contest.candidates?.[option - 1]?.statement;
  if (!statement) return null;
  return (
    <details>
      <summary aria-label={text.t("statementOf", { name: text.option(contest, option).text })}>
        {text.t("statement")}
      </summary>
      <p class="prose">
        <Own text={statement} />
      </p>
    </details>
  );
}
