import type { Board } from "../client/board.ts";
import { partyName, type Election, type Role } from "../protocol/manifest.ts";
import { Busy, Fact, Heading, Notice, Progress } from "../ui/parts.tsx";
import { ReceiptCheck } from "../ui/receipt.tsx";
import { usePageLink } from "../ui/site.tsx";
import { useText } from "../ui/text.tsx";
import { SlotCheck } from "./lookup.tsx";
import { Panel } from "./panel.tsx";
import { Mixers, Replicas } from "./parties.tsx";
import { ResultPanels } from "./result.tsx";
import { TurnoutPanel } from "./turnout.tsx";
import { Verify } from "./verify.tsx";
import { PHASES, readStatus, useWatch } from "./watch.ts";

const STATUS_PAUSE_MS = 3000;
const STEPS = ["phaseSetup", "phaseVoting", "phaseClosing", "phaseMixing", "phaseFinal"] as const;

/** Returns the name on the card of a party such as `mixer:3`. */
function cardName({ cards }: Election, party: string): string {
  const named = Object.entries(cards).flatMap(([role, all]) =>
    all.filter((_, i) => partyName(role as Role, i) === party),
  );
  return named[0]?.name ?? party;
}

export function Overview({ board }: { board: Board }) {
  const { t, time, locale } = useText();
  const { election } = board;
  const votingPage = usePageLink(board, "/");
  const { value: status, failed } = useWatch((signal) => readStatus(board, signal), STATUS_PAUSE_MS);
  const step = status && STEPS[Math.max(0, PHASES.indexOf(status.phase) - PHASES.indexOf("approved"))];
  const awaited = new Set(status?.waiting_for?.map(({ party }) => cardName(election, party)));

  return (
    <div class="stack">
      <div class="spread">
        <Heading>{t("publicBoard")}</Heading>
        {step === "phaseVoting" && (
          <a class="button" href={votingPage}>
            {t("goVote")}
          </a>
        )}
      </div>
      {failed && <Notice tone="bad">{t("boardStale")}</Notice>}
      {!status || !step ? (
        <Busy label="loading" />
      ) : (
        <>
          <div class="card">
            <Progress label="phaseLabel" steps={STEPS} current={step} />
            <dl class="facts">
              <Fact label="phaseLabel">
                <span role="status">{t(step)}</span>
              </Fact>
              <Fact label="opens">{time(election.manifest.opens)}</Fact>
              {status.deadline > 0 && <Fact label="closes">{time(status.deadline)}</Fact>}
            </dl>
            {awaited.size > 0 && (
              <p class="muted">{t("waitingFor", { names: new Intl.ListFormat(locale).format(awaited) })}</p>
            )}
          </div>
          {step === "phaseFinal" && <ResultPanels board={board} unused={status.claims - status.ballots} />}
          <TurnoutPanel status={status} />
          <div class="columns">
            <Replicas board={board} />
            <Mixers key={status.phase} board={board} status={status} />
          </div>
        </>
      )}
      <div class="columns">
        <Panel title={t("receiptTitle")}>
          <ReceiptCheck board={board} />
        </Panel>
        <SlotCheck board={board} />
      </div>
      <Verify board={board} final={step === "phaseFinal"} />
    </div>
  );
}
