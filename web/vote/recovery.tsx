import { useState } from "preact/hooks";
import type { Voter } from "../client/voter.ts";
import { Action, Code, Disclosure, Fact, Notice } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { useTask } from "../ui/watch.ts";
import { saveRecoveryCode } from "./keepsakes.ts";

/** Those who have reserved in a hurry, and so without typing their recovery code back. Only that code works at another host. */
export const hurried = new WeakSet<Voter>();

/** The recovery code of a member who has reserved. It is folded away unless they may never have seen it. */
export function ReservedCode({ voter }: { voter: Voter }) {
  const { t } = useText();
  return (
    <>
      {filed.has(voter) && <p class="muted">{t("backupSaved")}</p>}
      <Disclosure title="recoveryTitle" open={hurried.has(voter)}>
        <RecoveryCode voter={voter} />
      </Disclosure>
    </>
  );
}

/** Those who want no file of their recovery code, and those for whom the page has saved one. */
const [declined, filed] = [new WeakSet<Voter>(), new WeakSet<Voter>()];

/** Says why Cast will save a file, and lets the member do without. */
export function BackupBox({ voter }: { voter: Voter }) {
  const [wanted, setWanted] = useState(!declined.has(voter));
  function toggle() {
    declined[wanted ? "add" : "delete"](voter);
    setWanted(!wanted);
  }
  return (
    <label class="confirm">
      <input type="checkbox" checked={wanted} onChange={toggle} />
      {useText().t("backupWanted")}
    </label>
  );
}

/**
 * Returns what to do before a claim. On a member's `own` device it saves the recovery code as a file, which outlasts the
 * browser's storage. A shared device is left without the secret.
 */
export function useRecoveryFile(voter: Voter, own: boolean): () => Promise<void> {
  const text = useText();
  return async () => {
    if (!own || voter.claimed || voter.saved() || filed.has(voter) || declined.has(voter)) return;
    saveRecoveryCode(text, voter.tag, await voter.recoveryCode());
    filed.add(voter);
  };
}

/** Shows the recovery code, and offers it as a file. */
export function RecoveryCode({ voter }: { voter: Voter }) {
  const text = useText();
  const { t } = text;
  const [code, setCode] = useState<string | Error>();
  useTask(
    async () => setCode(await voter.recoveryCode()),
    (error) => setCode(error as Error),
    [voter, voter.claimed],
  );
  if (code instanceof Error) return <Notice tone="bad">{t("storageTitle")}</Notice>;
  if (!code) return null;
  return (
    <div class="stack tight">
      <dl class="facts">
        <Fact label="recoveryCode" wide>
          <Code>{code}</Code>
        </Fact>
      </dl>
      <p class="muted">{t("recoveryText")}</p>
      <div class="actions">
        <Action label="recoveryDownload" onClick={() => saveRecoveryCode(text, voter.tag, code)} />
      </div>
    </div>
  );
}
