/** The review, on which the member casts the ballot. */
import { useState } from "preact/hooks";
import { encrypt, fingerprint, type Encryption } from "../client/encryption.ts";
import { Form } from "../ui/forms.tsx";
import { Busy, Code, Disclosure, Fact, Heading, Icon, Notice } from "../ui/parts.tsx";
import { guardTaps } from "../ui/taps.ts";
import { useText } from "../ui/text.tsx";
import { useTask } from "../ui/watch.ts";
import { ballotOf, ClassNotices, hasTooFew, TooFew, type BallotProps } from "./ballot.tsx";
import { changesFor, nameOf } from "./changes.ts";
import { Claimed } from "./credential.tsx";
import { ClosesByHand, Deadline } from "./deadline.tsx";
import { FewBallots } from "./few.tsx";
import { Marked } from "./marks.tsx";
import { NewsNotice } from "./news.tsx";
import { BackupBox } from "./recovery.tsx";
import { Steps } from "./screen.tsx";

export function Review({ vote, poll, go, own }: BallotProps & { own: boolean }) {
  const { t, wording, language } = useText();
  const { voter } = vote;
  const { election, pin } = voter;
  const { questions, marks } = ballotOf(voter, poll);
  const shown = JSON.stringify(marks);
  const [ready, setReady] = useState<Encryption>();
  const [blank, setBlank] = useState<"unasked" | "unconfirmed" | "confirmed">("unasked");
  useTask(
    async (signal) => {
      // Another tab or a withdrawal may have changed the marks, and only the ones in view may be cast.
      setReady(undefined);
      setBlank("unasked");
      const keys = await voter.board.keys(voter.class.index, signal);
      signal.throwIfAborted();
      setReady(encrypt(election, keys, voter.slot, marks));
      guardTaps();
    },
    vote.stop,
    [shown],
  );

  const hasBlank = questions.some(({ marked }) => marked.length === 0);
  function submit() {
    const names = changesFor(voter, poll, language).map(nameOf);
    const told = { language, changes: names.length, names };
    if (hasBlank && blank !== "confirmed") setBlank("unconfirmed");
    else if (ready) vote.cast(ready, marks, told);
  }
  const state = voter.claimed ? "notCastHere" : "notCast";
  return (
    <div class="stack narrow">
      <Steps current="stepReview" />
      <Heading>{t("reviewTitle")}</Heading>
      <Notice tone="info" title={t(state)}>
        {t(`${state}Text`)}
      </Notice>
      <Deadline vote={vote} poll={poll} />
      <ClassNotices voter={voter} />
      {voter.board.election.manifest.return_address && <p class="muted">{t("paperToo")}</p>}
      <div class="card">
        {questions.map(({ contest, marked }, i) => (
          <Marked key={contest.id} contest={contest} marked={marked}>
            <button
              class="link"
              aria-label={t("changeContest", { name: wording({ contest }).text })}
              onClick={() => go({ is: "contest", index: i, changing: true })}
            >
              {t("change")}
            </button>
          </Marked>
        ))}
      </div>
      <NewsNotice vote={vote} poll={poll} />
      <FewBallots voter={voter} />
      {pin && <Notice tone="info">{t("pinNote", { pin })}</Notice>}
      {own && !voter.claimed && <BackupBox voter={voter} />}
      <Form onSubmit={submit}>
        {hasBlank && (
          <Notice tone="warn" title={t("blankWarning")}>
            <label class="confirm">
              <input
                type="checkbox"
                checked={blank === "confirmed"}
                aria-invalid={blank === "unconfirmed"}
                aria-describedby="unconfirmed"
                onChange={(event) => setBlank(event.currentTarget.checked ? "confirmed" : "unasked")}
                onKeyDown={(event) => event.key === "Enter" && event.preventDefault()} // It would press Cast.
              />
              {t("blankConfirm")}
            </label>
            <p id="unconfirmed" class="error" role="status">
              {blank === "unconfirmed" && t("blankUnconfirmed")}
            </p>
          </Notice>
        )}
        {questions.some(hasTooFew) ? (
          <TooFew questions={questions} />
        ) : ready ? (
          <button class="button primary large final">
            <Icon name="ballot" /> {t("cast")}
          </button>
        ) : (
          <Busy label="encrypting" />
        )}
      </Form>
      <ClosesByHand vote={vote} poll={poll} />
      <div role="status">{voter.claimed && <Claimed vote={vote} />}</div>
      {ready && (
        <div class="card extras">
          <Disclosure title="technical">
            <dl class="facts">
              <Fact label="ballotFingerprint" wide>
                <Code>{fingerprint(ready.ciphertext)}</Code>
                <p class="muted note">{t("ballotFingerprintHelp")}</p>
              </Fact>
            </dl>
          </Disclosure>
        </div>
      )}
    </div>
  );
}
