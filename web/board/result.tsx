/** The result: its totals, and each contest stage by stage. */
import { useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { at, generate } from "../protocol/lists.ts";
import type { Contest } from "../protocol/manifest.ts";
import type { ContestResult, Stage } from "../protocol/result.ts";
import { Busy, Fact, Icon, Notice } from "../ui/parts.tsx";
import { OptionName, Own, useText } from "../ui/text.tsx";
import { Chart, type Line } from "./chart.tsx";
import { Badge, Bar, Panel } from "./panel.tsx";
import { readResult, useWatch } from "./watch.ts";

const RETRY_MS = 2000;
/** The number of winners' colours in the style sheet. */
const COLOURS = 7;

interface ContestProps {
  contest: Contest;
  result: ContestResult;
}

const votes = (stage: Stage, option: number) => Number(stage.votes[option]);
const optionsOf = ({ stages }: ContestResult) => Object.keys(at(stages, 0).votes).map(Number);
const colour = ({ winners }: ContestResult, option: number) =>
  winners.includes(option) ? `winner colour-${winners.indexOf(option) % COLOURS}` : "other";

/** Shows every option's total at one stage, counting from 0. */
function Totals({ contest, result, stage }: ContestProps & { stage: number }) {
  const { number } = useText();
  const { stages, quota, winners } = result;
  const ranked = contest.rule === "scottish-stv";
  const options = optionsOf(result);
  const peaks = options.map((option) => Math.max(...stages.map((each) => votes(each, option))));
  const full = Math.max(1, quota ?? 0, ...peaks);
  if (contest.rule !== "motion") {
    options.sort(
      (a, b) => Number(winners.includes(b)) - Number(winners.includes(a)) || at(peaks, b - 1) - at(peaks, a - 1),
    );
  }
  const sofar = stages.slice(0, stage + 1);
  const elected = ranked ? sofar.flatMap((each) => each.elected ?? []) : contest.candidates ? winners : [];
  return (
    <ul class="plain rows totals">
      {options.map((option) => (
        <li key={option} class={ranked ? colour(result, option) : winners.includes(option) ? "winner" : "other"}>
          <span class="name">
            <OptionName contest={contest} option={option} />
          </span>
          {elected.includes(option) && <Badge tone="good" icon="good" label="elected" />}
          {sofar.some(({ excluded }) => excluded === option) && <Badge label="excluded" />}
          <strong>{number(votes(at(stages, stage), option))}</strong>
          <Bar share={votes(at(stages, stage), option) / full} mark={quota && quota / full} />
        </li>
      ))}
    </ul>
  );
}

function Stages({ contest, result }: ContestProps) {
  const { t, number, option: optionName } = useText();
  const { stages, quota = 0 } = result;
  const last = stages.length - 1;
  const [shown, setShown] = useState(last);
  const { surplus, excluded, lot } = at(stages, shown);
  const moved = surplus ?? excluded;
  const lines = optionsOf(result).map((option): Line => {
    // An excluded candidate's line ends, rather than falling to nothing.
    const out = stages.findIndex((stage) => stage.excluded === option);
    const points = stages
      .slice(0, out < 0 ? undefined : out)
      .map((stage, i) => [i / last, votes(stage, option)] as const);
    return { style: colour(result, option), points: points.length > 1 ? points : [...points, ...points] };
  });
  const top = Math.max(quota, ...stages.flatMap((stage) => Object.values(stage.votes).map(Number)));
  const guides: Line[] = [
    { style: "quota", points: generate(2, (x) => [x, quota]) },
    { style: "cursor", points: generate(2, (y) => [shown / last, y * top]) },
  ];
  const stageName = (i: number) => `${t("stageAxis")} ${number(i + 1)}`;
  return (
    <div class="columns">
      {last > 0 && (
        <div class="stack tight pinned">
          <Chart
            lines={[...guides, ...lines]}
            labels={[stageName(0), stageName(last)]}
            description={t("stagesChart")}
          />
          <p class="muted legend">{t("quota", { n: quota })}</p>
          <div class="stepper">
            <button class="button" aria-disabled={shown === 0} onClick={() => setShown(Math.max(0, shown - 1))}>
              {t("back")}
            </button>
            <button class="button" aria-disabled={shown === last} onClick={() => setShown(Math.min(last, shown + 1))}>
              {t("next")}
            </button>
          </div>
        </div>
      )}
      <div class="stack tight">
        <div role="status">
          <h3>{t("stageOf", { n: shown + 1, total: stages.length })}</h3>
          <p class="muted">
            {moved
              ? t(surplus ? "stageSurplus" : "stageExclusion", { name: optionName(contest, moved).text })
              : t("stageFirst")}
          </p>
          {lot && <p class="muted">{t("stageLot")}</p>}
        </div>
        <Totals contest={contest} result={result} stage={shown} />
      </div>
    </div>
  );
}

function ContestPanel({ contest, result }: ContestProps) {
  const { t } = useText();
  return (
    <Panel title={<Own text={contest.title} />}>
      <div class="outcome">
        {contest.rule === "motion" ? (
          <strong>{t(result.winners[0] === 1 ? "carried" : "lost")}</strong>
        ) : (
          <>
            <span class="muted">{t("elected")}</span>
            {result.winners.map((option) => (
              <strong key={option}>
                <Icon name="good" /> <OptionName contest={contest} option={option} />
              </strong>
            ))}
          </>
        )}
      </div>
      {contest.rule === "scottish-stv" ? (
        <Stages contest={contest} result={result} />
      ) : (
        <Totals contest={contest} result={result} stage={0} />
      )}
      <p class="muted">{t("contestTotals", { valid: result.valid, blank: result.blank })}</p>
    </Panel>
  );
}

export function ResultPanels({ board, unused }: { board: Board; unused: number }) {
  const { t, number } = useText();
  const { value: result } = useWatch(
    (signal) => readResult(board, signal),
    RETRY_MS,
    () => true,
  );
  return (
    <>
      <Panel title={t("result")}>
        {result ? (
          <>
            <Notice tone="good">{t("resultSigned")}</Notice>
            <dl class="facts figures">
              <Fact label="ballots">{number(result.ballots)}</Fact>
              <Fact label="blankBallots">{number(result.blank)}</Fact>
              <Fact label="spoiledBallots">{number(result.spoiled)}</Fact>
              <Fact label="unusedCredentials">{number(unused)}</Fact>
            </dl>
          </>
        ) : (
          <Busy label="replicasAsking" />
        )}
      </Panel>
      {result &&
        board.election.manifest.contests.map((contest, i) => (
          <ContestPanel key={contest.id} contest={contest} result={at(result.contests, i)} />
        ))}
    </>
  );
}
