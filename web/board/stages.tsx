/** An STV count, which the reader steps through from its first stage. */
import { useState } from "preact/hooks";
import { at, generate } from "../protocol/lists.ts";
import { Disclosure } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { Chart, type Line } from "./chart.tsx";
import { explainStage, votesOf, type ContestProps } from "./reasons.ts";
import { colour, optionsOf, Totals } from "./totals.tsx";

/** The key is the same at every stage, or on a phone the buttons below it would move from under the thumb. */
function StagesChart({ contest, result, shown }: ContestProps & { shown: number }) {
  const { t, number, option: optionName } = useText();
  const { stages, quota = 0, winners } = result;
  const last = stages.length - 1;
  const leaving = at(stages, shown).excluded;
  const lines = optionsOf(result).map((option): Line => {
    // An excluded candidate's line ends, rather than falling to nothing.
    const out = stages.findIndex((stage) => stage.excluded === option);
    const points = stages
      .slice(0, out < 0 ? undefined : out)
      .map((stage, i) => [i / last, votesOf(stage, option)] as const);
    return {
      name: optionName(contest, option).text,
      style: option === leaving ? "leaving" : colour(result, option),
      points: points.length > 1 ? points : [...points, ...points],
    };
  });
  const top = Math.max(quota, ...stages.map((stage) => Math.max(...Object.values(stage.votes).map(Number))));
  const quotaLine: Line = { name: t("quota", { n: quota }), style: "quota", points: generate(2, (x) => [x, quota]) };
  const cursor: Line = { style: "cursor", points: generate(2, (y) => [shown / last, y * top]) };
  const named = [...winners, ...(leaving ? [leaving] : [])].map((option) => at(lines, option - 1));
  const others = [
    { name: t("excludedNow"), style: "leaving" },
    { name: t("otherCandidates"), style: "other" },
  ];
  const stageName = (i: number) => `${t("stageAxis")} ${number(i + 1)}`;
  return (
    <div class="stack tight">
      <Chart
        lines={[quotaLine, cursor, ...lines.filter((line) => !named.includes(line)), ...named]}
        labels={[stageName(0), stageName(last)]}
        description={t("stagesChart")}
      />
      <ul class="plain legend">
        {[quotaLine, ...named.slice(0, winners.length), ...others].map(({ name, style }, i) => (
          <li key={i} class={style}>
            <bdi>{name}</bdi>
          </li>
        ))}
      </ul>
    </div>
  );
}

export function Stages(props: ContestProps) {
  const text = useText();
  const { t } = text;
  const { stages } = props.result;
  const last = stages.length - 1;
  const [shown, setShown] = useState(0);
  const step = (label: "back" | "next" | "lastStage", to: number) => (
    <button class="button" aria-disabled={to === shown} onClick={() => setShown(to)}>
      {t(label)}
    </button>
  );
  return (
    <>
      <div class="columns">
        {last > 0 && (
          <div class="pinned">
            <StagesChart {...props} shown={shown} />
          </div>
        )}
        <div class="stack tight">
          {last > 0 && (
            <div class="stepper">
              {step("back", Math.max(0, shown - 1))}
              {step("next", Math.min(last, shown + 1))}
              {step("lastStage", last)}
            </div>
          )}
          <div role="status" class="stack tight">
            <h3>{t("stageOf", { n: shown + 1, total: stages.length })}</h3>
            <p>{explainStage(text, props, shown).join(" ")}</p>
          </div>
          <Totals {...props} index={shown} />
          <p class="muted">{t("nonTransferableHelp")}</p>
        </div>
      </div>
      {last > 0 && (
        <Disclosure title="allStages">
          <ol class="story">
            {stages.map((_, i) => (
              <li key={i}>{explainStage(text, props, i).join(" ")}</li>
            ))}
          </ol>
        </Disclosure>
      )}
    </>
  );
}
