/** An STV count, which the reader steps through from its first stage. */
import { useState } from "preact/hooks";
import { at, generate } from "../protocol/lists.ts";
import { excludedAt, orderOfElection } from "../protocol/result.ts";
import { Disclosure } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { Chart, type Line } from "./chart.tsx";
import { optionsOf, quotaAt, votesOf, type ContestProps } from "./figures.ts";
import { explainStage } from "./story.ts";
import { colour, Totals } from "./totals.tsx";

/** The key is the same at every stage, or on a phone the buttons below it would move from under the thumb. */
function StagesChart({ contest, result, shown }: ContestProps & { shown: number }) {
  const { t, number, option: optionName } = useText();
  const { stages, quota } = result;
  const winners = orderOfElection(result).flat();
  const last = stages.length - 1;
  const leaving = excludedAt(at(stages, shown));
  const lines = optionsOf({ contest, result }).map((option): Line => {
    // An excluded candidate's line ends, rather than falling to nothing.
    const out = stages.findIndex((stage) => excludedAt(stage).includes(option));
    const points = stages
      .slice(0, out < 0 ? undefined : out)
      .map((stage, i) => [i / last, votesOf(stage, option)] as const);
    return {
      name: optionName(contest, option).text,
      style: leaving.includes(option) ? "leaving" : colour(result, option),
      points: points.length > 1 ? points : [...points, ...points],
    };
  });
  const quotas = stages.map((stage, i) => [i / last, quotaAt(result, stage)] as const);
  const top = Math.max(at(quotas, 0)[1], ...stages.map((stage) => Math.max(...Object.values(stage.votes).map(Number))));
  const quotaName = result.limits ? t("quotaPlain") : quota ? t("quota", { n: quota }) : t("quotaLine");
  const quotaLine: Line = { name: quotaName, style: "quota", points: quotas };
  const cursor: Line = { style: "cursor", points: generate(2, (y) => [shown / last, y * top]) };
  const named = [...winners, ...leaving].map((option) => at(lines, option - 1));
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
