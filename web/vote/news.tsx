/** Tells a member what has changed on their ballot since they first saw it, and keeps that in view until they cast. */
import { useState } from "preact/hooks";
import { castOutcome } from "../client/memory.ts";
import type { Poll } from "../client/poll.ts";
import type { Told } from "../client/press.ts";
import type { Voter } from "../client/voter.ts";
import { Changes } from "../protocol/changes.ts";
import { useChangeItems } from "../ui/changes.tsx";
import { Action, Dialog, Icon, Notice } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import type { BallotProps } from "./ballot.tsx";
import { changesBeyond, nameOf, undone, unseenChanges, type Change } from "./changes.ts";

const atFirstSight = (voter: Voter, poll: Poll) => voter.changesAtFirstSight(poll.changes.ballot.map(nameOf));

/** Returns the changes that came after the member first saw the ballot. */
function newsFor(voter: Voter, poll: Poll, language: string): Change[] {
  return changesBeyond(voter, poll, language, atFirstSight(voter, poll));
}

type NewsProps = Pick<BallotProps, "vote" | "poll">;

function NewsList({ vote: { voter }, poll }: NewsProps) {
  const { t, language } = useText();
  const changes = new Changes(newsFor(voter, poll, language));
  return (
    <>
      <ul class="plain stack tight changes">{useChangeItems(voter.election.manifest, changes)}</ul>
      {changes.withdrawals.length > 0 && <p>{t("changedWithdrawal")}</p>}
    </>
  );
}

/** The news in full, which stands just above Cast. */
export function NewsNotice(props: NewsProps) {
  const { t, language } = useText();
  if (newsFor(props.vote.voter, props.poll, language).length === 0) return null;
  return (
    <Notice tone="warn" title={t("changedTitle")}>
      <NewsList {...props} />
    </Notice>
  );
}

/** A change moves the rows under the member's finger, so it covers the ballot until they have read it. A bar then stays. */
export function News(props: NewsProps) {
  const { t, language } = useText();
  const { poll } = props;
  const { voter } = props.vote;
  const news = newsFor(voter, poll, language).map(nameOf);
  const known = [...atFirstSight(voter, poll), ...voter.changesRead()];
  const lost = undone(poll, known);
  const [reread, setReread] = useState({ open: false });
  if (news.length + lost.length === 0) return null;
  function close() {
    voter.noteRead(news, lost);
    setReread({ open: false });
  }
  return (
    <>
      <button class="link news warn" onClick={() => setReread({ open: true })}>
        <Icon name="warn" /> {t("changedTitle")}
      </button>
      {(reread.open || lost.length > 0 || changesBeyond(voter, poll, language, known).length > 0) && (
        <Dialog
          key={news.join()}
          title="changedTitle"
          alert
          onClose={close}
          actions={<Action label="changedRead" primary onClick={close} />}
        >
          <strong>{t(castOutcome(props.vote.voter.tag).read().length > 0 ? "changedText" : "changedEarly")}</strong>
          {lost.length > 0 && <p>{t("changedBack")}</p>}
          <NewsList {...props} />
        </Dialog>
      )}
    </>
  );
}

/** Tells a member whose ballot is saved of the changes that came too late for them to see before they cast it. */
export function LateNews({ voter, poll, told }: { voter: Voter; poll: Poll; told?: Told }) {
  const { t } = useText();
  const changes = new Changes(told && unseenChanges(voter, poll, told));
  const items = useChangeItems(voter.election.manifest, changes);
  return (
    <div class="narrow screen-only late-news" role="status">
      {changes.ballot.length > 0 && (
        <Notice tone="warn" title={t("changedLateTitle")}>
          <ul class="plain stack tight changes">{items}</ul>
          <p>{t("changedLateText")}</p>
          {changes.withdrawals.length > 0 && <p>{t("changedLateWithdrawal")}</p>}
        </Notice>
      )}
    </div>
  );
}
