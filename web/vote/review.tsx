/** The review. Opening it claims the credential, so that the member's reading stands between the claim and the cast. */
import { useState } from "preact/hooks";
import { challenge, encrypt, fingerprint, type Encryption } from "../client/encryption.ts";
import type { Voter } from "../client/voter.ts";
import type { Keys } from "../protocol/keys.ts";
import type { Marks } from "../protocol/marks.ts";
import { Busy, Code, Disclosure, Fact, Form, Heading, Icon, Notice, useTask } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { Challenged } from "./challenge.tsx";
import { Marked } from "./marks.tsx";
import { Action, Steps } from "./screen.tsx";

interface ReviewProps {
  voter: Voter;
  marks: Marks;
  claim: () => Promise<void>;
  onChange: (contest: number) => void;
  onCast: (encryption: Encryption) => void;
  onError: (error: unknown) => void;
}

export function Review({ voter, marks, claim, onChange, onCast, onError }: ReviewProps) {
  const { t, own } = useText();
  const { election } = voter;
  const [ready, setReady] = useState<{ keys: Keys; encryption: Encryption }>();
  const [recoveryCode, setRecoveryCode] = useState<string>();
  const [claimed, setClaimed] = useState(false);
  const [opened, setOpened] = useState<string>();
  const [blank, setBlank] = useState<"unasked" | "unconfirmed" | "confirmed">("unasked");
  useTask(
    async (signal) => {
      const keys = await voter.board.keys(signal);
      setReady({ keys, encryption: encrypt(election, keys, marks) });
      setRecoveryCode(await voter.recoveryCode());
      await claim();
      setClaimed(true);
    },
    onError,
    [voter, marks],
  );

  /** The encryption that is opened is replaced in the same step, so it can never be cast. */
  function open({ keys, encryption }: NonNullable<typeof ready>) {
    setReady({ keys, encryption: encrypt(election, keys, marks) });
    setOpened(challenge(election, encryption));
  }
  if (opened) return <Challenged board={voter.board} file={opened} onBack={() => setOpened(undefined)} />;

  const hasBlank = marks.some((marked) => marked.length === 0);
  function submit() {
    if (hasBlank && blank !== "confirmed") setBlank("unconfirmed");
    else if (ready) onCast(ready.encryption);
  }
  return (
    <div class="stack narrow">
      <Steps current="stepReview" />
      <Heading>{t("reviewTitle")}</Heading>
      <Notice tone="info" title={t("notCast")}>
        {t("notCastText")}
      </Notice>
      <div class="card">
        {election.manifest.contests.map((contest, i) => (
          <Marked key={contest.id} contest={contest} marked={marks[i] ?? []}>
            <button
              class="link"
              aria-label={t("changeContest", { name: own(contest.title).text })}
              onClick={() => onChange(i)}
            >
              {t("change")}
            </button>
          </Marked>
        ))}
      </div>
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
              />
              {t("blankConfirm")}
            </label>
            <p id="unconfirmed" class="error" role="status">
              {blank === "unconfirmed" && t("blankUnconfirmed")}
            </p>
          </Notice>
        )}
        {ready && (
          <>
            <dl class="facts">
              <Fact label="ballotFingerprint" wide>
                <Code>{fingerprint(ready.encryption.ciphertext)}</Code>
              </Fact>
            </dl>
            <button class="button primary">
              <Icon name="ballot" /> {t("cast")}
            </button>
          </>
        )}
      </Form>
      <div role="status">{claimed ? <p class="muted">{t("claimed")}</p> : <Busy label="claiming" />}</div>
      {ready && recoveryCode && (
        <div class="card extras">
          <Disclosure title="recoveryTitle">
            <p>{t("recoveryText")}</p>
            <dl class="facts">
              <Fact label="recoveryCode" wide>
                <Code>{recoveryCode}</Code>
              </Fact>
            </dl>
          </Disclosure>
          <Disclosure title="challengeTitle">
            <p>{t("challengeText")}</p>
            <div class="actions">
              <Action label="challengeDo" onClick={() => open(ready)} />
            </div>
          </Disclosure>
        </div>
      )}
    </div>
  );
}
