import { at } from "../protocol/lists.ts";
import type { ContestResult } from "../protocol/result.ts";
import { Bar } from "../ui/parts.tsx";
import { OptionName, useText } from "../ui/text.tsx";
import { Badge } from "./panel.tsx";
import { votesNeeded, votesOf, type ContestProps } from "./reasons.ts";

/** The number of winners' colours in the style sheet. Further winners have them again, with dashed lines. */
const COLOURS = 7;

export const optionsOf = ({ stages }: ContestResult) => Object.keys(at(stages, 0).votes).map(Number);

export function colour({ winners }: ContestResult, option: number): string {
  const place = winners.indexOf(option);
  return place < 0 ? "other" : `winner colour-${place % COLOURS} ${place < COLOURS ? "" : "dashed"}`;
}

/** Shows every option's exact total at one stage, counting from 0. In STV the column adds up to the valid votes. */
export function Totals({ contest, result, index }: ContestProps & { index: number }) {
  const { t, number, locale } = useText();
  const { stages, quota, winners, withdrawn = [] } = result;
  const ranked = contest.rule === "scottish-stv";
  const options = optionsOf(result);
  const peaks = options.map((option) => Math.max(...stages.map((each) => votesOf(each, option))));
  const motion = contest.rule === "motion";
  const needed = motion ? votesNeeded(result) : ranked ? quota : undefined;
  const full = Math.max(1, needed ?? 0, ...peaks);
  function style(option: number) {
    if (ranked) return colour(result, option);
    if (motion && option === 1) return winners[0] === 1 ? "good" : "bad";
    return !motion && winners.includes(option) ? "winner" : "other";
  }
  if (!motion) {
    options.sort(
      (a, b) => Number(winners.includes(b)) - Number(winners.includes(a)) || at(peaks, b - 1) - at(peaks, a - 1),
    );
  }
  const [stage, before] = [at(stages, index), stages[index - 1]];
  const sofar = stages.slice(0, index + 1);
  const signed = new Intl.NumberFormat(locale, { maximumFractionDigits: 5, signDisplay: "always" });
  const figures = (now: number, earlier = now) => (
    <span class="figure">
      {now !== earlier && <bdi class="muted">{signed.format(now - earlier)}</bdi>}
      <strong>{number(now)}</strong>
    </span>
  );
  return (
    <ul class="plain rows totals">
      {options.map((option) => (
        <li key={option} class={style(option)}>
          <span class="name">
            <OptionName contest={contest} option={option} />{" "}
            {sofar.some(({ elected }) => elected?.includes(option)) && (
              <Badge tone="good" icon="good" label="elected" />
            )}
            {sofar.some(({ excluded }) => excluded === option) && <Badge label="excluded" />}
            {motion && option === 1 && <span class="muted">{t("motionMark", { n: needed ?? 0 })}</span>}
            {withdrawn.includes(option) && <Badge label="withdrawn" />}
          </span>
          {figures(votesOf(stage, option), before && votesOf(before, option))}
          <Bar
            share={votesOf(stage, option) / full}
            mark={needed && (ranked || option === 1) ? needed / full : undefined}
          />
        </li>
      ))}
      {ranked && (
        <>
          <li class="sum">
            <span class="name">{t("nonTransferable")}</span>
            {figures(Number(stage.non_transferable ?? 0), before && Number(before.non_transferable ?? 0))}
          </li>
          <li class="sum">
            <strong class="name">{t("totalVotes")}</strong>
            {figures(result.valid_votes ?? result.valid)}
          </li>
        </>
      )}
    </ul>
  );
}
