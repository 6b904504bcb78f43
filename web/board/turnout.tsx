import { useRef } from "preact/hooks";
import { voted } from "../protocol/result.ts";
import { Fact } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { Chart } from "./chart.tsx";
import { Panel } from "./panel.tsx";
import { turnoutShare } from "./percent.ts";
import type { Status, Turnout } from "./status.ts";

function TurnoutChart({ points }: { points: readonly Turnout[] }) {
  const { t, time } = useText();
  const [first, last] = [points[0], points.at(-1)];
  if (!first || !last || last.time <= first.time) return <p class="muted">{t("turnoutNone")}</p>;
  const span = last.time - first.time;
  const format: Intl.DateTimeFormatOptions =
    span < 3600 ? { timeStyle: "medium" } : { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" };
  const [start, end] = [time(first.time, format), time(last.time, format)];
  return (
    <Chart
      lines={[{ style: "area", points: points.map((point) => [(point.time - first.time) / span, point.ballots]) }]}
      labels={[start, end]}
      description={t("turnoutChart", { from: first.ballots, to: last.ballots, start, end })}
    />
  );
}

export function TurnoutPanel({ status }: { status: Status }) {
  const { members, claims, turnout, on_paper } = status;
  const ballots = voted(status);
  const { t, number, locale } = useText();
  // Replicas answer in turn, and one that was down or is new lacks the start of the chart.
  const points = useRef<readonly Turnout[]>([]);
  const start = turnout?.[0]?.time ?? Infinity;
  points.current = [...points.current.filter(({ time }) => time < start), ...(turnout ?? [])];
  return (
    <Panel title={t("turnout")}>
      <dl class="facts figures">
        <Fact label="turnout">{turnoutShare(locale, ballots, members)}</Fact>
        <Fact label="ballots">{number(ballots)}</Fact>
        {!!on_paper && <Fact label="onPaper">{number(on_paper)}</Fact>}
        <Fact label={on_paper ? "beganOnline" : "credentials"}>{number(claims)}</Fact>
        <Fact label="members">{number(members)}</Fact>
      </dl>
      <TurnoutChart points={points.current} />
      <p class="muted">{t("turnoutSource")}</p>
    </Panel>
  );
}
