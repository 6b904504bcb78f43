import { useRef, useState } from "preact/hooks";
import type { Voter } from "../client/voter.ts";
import { Action, Code, Disclosure, Fact, Notice } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { useTask } from "../ui/watch.ts";
import { saveRecoveryCode } from "./keepsakes.ts";

/** The recovery code of a member who has reserved. */
export function ReservedCode({ voter }: { voter: Voter }) {
  return (
    <Disclosure title="recoveryTitle">
      <RecoveryCode voter={voter} />
    </Disclosure>
  );
}

/**
 * Returns what to do before a claim. On a member's `own` device it saves the recovery code as a file, which outlasts the
 * browser's storage. A shared device is left without the secret.
 */
export function useRecoveryFile(voter: Voter, own: boolean): () => Promise<void> {
  const text = useText();
  const saved = useRef(false);
  return async () => {
    if (!own || voter.claimed || voter.saved() || saved.current) return;
    saveRecoveryCode(text, voter.tag, await voter.recoveryCode());
    saved.current = true;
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
