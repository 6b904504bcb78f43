/** What has become of the member's ballots in earlier rounds. */
import { useLayoutEffect, useState } from "preact/hooks";
import { Busy, Icon, Notice } from "../ui/parts.tsx";
import { guardTaps } from "../ui/taps.ts";
import { useText } from "../ui/text.tsx";
import { Keepsakes } from "./outcome.tsx";
import type { Seat } from "./seat.ts";
import type { Vote } from "./vote.ts";
import { InRound, Titles } from "./words.tsx";

const FATES = {
  saved: { tone: "good", label: "pastSaved" },
  late: { tone: "bad", label: "pastLate" },
  void: { tone: "warn", label: "pastVoid" },
  doubt: { tone: "warn", label: "pastDoubt" },
  uncast: { tone: "bad", label: "pastUncast" },
} as const;

function fateOf({ outcome, voter }: Vote) {
  if (outcome in FATES) return FATES[outcome as keyof typeof FATES];
  return outcome === "casting" || outcome === "opening" || voter.unconfirmed ? FATES.doubt : FATES.uncast;
}

const nameOf = (vote: Vote) => `${vote.round.number} ${fateOf(vote).label}`;

/**
 * The next round may take the screen before the member has learnt that their last ballot does not count. So that stays
 * above it, until they say that they have read it or cast another.
 */
export function Setbacks({ seat, shown }: { seat: Seat; shown?: Vote }) {
  const { t } = useText();
  const [read, setRead] = useState<readonly string[]>([]);
  const setbacks = seat.recentBallots.filter(
    (vote) => vote !== shown && vote.outcome !== "opening" && fateOf(vote) !== FATES.saved,
  );
  const unread = setbacks.filter((vote) => !read.includes(nameOf(vote)));
  const dismiss = () => setRead([...read, ...unread.map(nameOf)]);
  useLayoutEffect(() => {
    if (shown?.outcome === "casting") dismiss();
  }, [shown?.outcome]);
  // The ballot below has moved.
  useLayoutEffect(() => guardTaps(), [unread.length]);
  return (
    <div role="status">
      {unread.length > 0 && (
        <Notice tone="warn">
          {unread.map((vote) => (
            <p key={vote.round.number}>
              <strong>{t("roundNumber", { n: vote.round.number })}:</strong> {t(fateOf(vote).label)}
            </p>
          ))}
          <button class="link" onClick={dismiss}>
            {t("changedRead")}
          </button>
        </Notice>
      )}
    </div>
  );
}

function Row({ vote }: { vote: Vote }) {
  const { t } = useText();
  const { round, saved } = vote;
  const { tone, label } = fateOf(vote);
  const [open, setOpen] = useState(false);
  return (
    <li class="stack tight">
      <p>
        <strong>{t("roundNumber", { n: round.number })}:</strong> <Titles election={round.election} />
      </p>
      <p class={`fate ${tone}`}>
        <Icon name={tone} /> {t(label)}
      </p>
      {saved && tone === "good" && (
        <details onToggle={(event) => setOpen(event.currentTarget.open)}>
          <summary>{t("yourReceipt")}</summary>
          <div class="stack">
            <InRound election={round.election}>{open && <Keepsakes vote={vote} saved={saved} />}</InRound>
          </div>
        </details>
      )}
    </li>
  );
}

export function PastBallots({ seat, shown }: { seat: Seat; shown?: Vote }) {
  const { t } = useText();
  const count = seat.roundsCast.filter((number) => number !== shown?.round.number).length;
  const ballots = seat.ballots.filter((vote) => vote !== shown);
  if (count === 0) return null;
  return (
    <details class="card extras past" onToggle={() => seat.recallAll()}>
      <summary>{t("pastTitle")}</summary>
      <ol class="plain">
        {ballots.map((vote) => (
          <Row key={vote.round.number} vote={vote} />
        ))}
      </ol>
      {ballots.length < count && <Busy label="connecting" />}
    </details>
  );
}
