/** Says what phase the election is in, and what that means for a member. */
import { partyName, type Election, type Role } from "../protocol/manifest.ts";
import { Fact, Notice, Progress } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { PHASES, type Status } from "./status.ts";

const STEPS = ["phaseSetup", "phaseVoting", "phaseClosing", "phaseMixing", "phaseFinal"] as const;

/** Returns the name on the card of a party such as `mixer:3`. */
function cardName({ cards }: Election, party: string): string {
  const named = Object.entries(cards).flatMap(([role, all]) =>
    all.filter((_, i) => partyName(role as Role, i) === party),
  );
  return named[0]?.name ?? party;
}

export function PhasePanel({ election, status }: { election: Election; status: Status }) {
  const { t, time, duration, list } = useText();
  const step = STEPS[PHASES.indexOf(status.phase) - PHASES.indexOf("approved")] ?? "phaseSetup";
  const awaited = new Set(status.waiting_for?.map(({ party }) => cardName(election, party)));
  const stopped = status.deadline === 0 && step !== "phaseSetup";
  return (
    <div class="card">
      <Progress label="phaseLabel" steps={STEPS} current={step} />
      <dl class="facts">
        <Fact label="phaseLabel">
          <span role="status">{t(step)}</span>
        </Fact>
        <Fact label="opens">{time(election.manifest.opens)}</Fact>
        {status.deadline > 0 && <Fact label="closes">{time(status.deadline)}</Fact>}
      </dl>
      {step === "phaseClosing" && <p>{t("lastCallText", { time: duration(election.manifest.grace_seconds) })}</p>}
      {step === "phaseMixing" && <p>{t("mixingText")}</p>}
      {status.deadline > election.manifest.closes && (
        <p>{t("extendedText", { time: time(election.manifest.closes) })}</p>
      )}
      {stopped && <p>{t("stoppedText", { time: time(election.manifest.closes) })}</p>}
      {status.held_open && <Notice tone="warn">{t("heldOpenText")}</Notice>}
      {status.ended && <p>{t("endedText")}</p>}
      {awaited.size > 0 && <p class="muted">{t("waitingFor", { names: list([...awaited]) })}</p>}
    </div>
  );
}
