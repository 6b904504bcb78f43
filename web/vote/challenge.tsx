/** The two ends of a test: the device that opens its encryption, and the one that checks it. */
import { useRef, useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { MAX_CHALLENGE_SIZE, readChallenge, writeChallenge } from "../client/challenge.ts";
import {
  decodeEncryption,
  encodeEncryption,
  fingerprint,
  openEncryption,
  type Encryption,
} from "../client/encryption.ts";
import { checkingHost } from "../client/hosts.ts";
import { publicFragment } from "../client/link.ts";
import { copiedTest } from "../client/memory.ts";
import { rank } from "../client/route.ts";
import type { Voter } from "../client/voter.ts";
import { hex } from "../protocol/bytes.ts";
import { spell } from "../protocol/code.ts";
import { at } from "../protocol/lists.ts";
import type { Marks } from "../protocol/marks.ts";
import { FileForm } from "../ui/forms.tsx";
import { Action, Busy, Code, Disclosure, download, Fact, Heading, Notice } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { useListeners, useTask } from "../ui/watch.ts";
import { Marked } from "./marks.tsx";
import { MAX_QR_LENGTH, QrCode } from "./qr.tsx";
import { Steps } from "./screen.tsx";

const FILE_NAME = "test-encryption.txt";

const noteCopy = () => copiedTest.write(["yes"]);

/** Empties the clipboard, if any tab has copied or pasted a test encryption. */
export function forgetCopy(): void {
  if (copiedTest.read().length === 0) return;
  const empty = async () => navigator.clipboard.writeText("");
  copiedTest.write([]);
  empty().catch((error: unknown) => {
    noteCopy();
    console.warn(error);
  });
}

/** A page that locks by itself cannot empty the clipboard, since a browser allows that only in a tap. */
export function CopyLeft({ onForget }: { onForget: () => void }) {
  const { t } = useText();
  if (copiedTest.read().length === 0) return null;
  return (
    <Notice tone="warn">
      <p>{t("copyLeft")}</p>
      <Action label="copyEmpty" onClick={onForget} />
    </Notice>
  );
}

export function Challenged({ voter, opened, onBack }: { voter: Voter; opened: Encryption; onBack: () => void }) {
  const { t, language } = useText();
  const { board } = voter;
  const { election } = board;
  const [replica] = [...board.urls("board").values()].sort((a, b) => rank(a) - rank(b)); // One that failed ranks last.
  const text = writeChallenge(election, encodeEncryption(election, opened));
  const { host, boards } = checkingHost(election.manifest, [...board.urls("board").values()], voter.slot);
  const link = `${host}${publicFragment({ election: hex(election.id), boards, language })}&t=${text.replaceAll(" ", "")}`;
  const shown = useRef<HTMLPreElement>(null);
  const [copying, setCopying] = useState<"copied" | "copyYourself">();
  useListeners((signal) => addEventListener("copy", noteCopy, { signal }), []);
  async function copy() {
    if (shown.current) getSelection()?.selectAllChildren(shown.current);
    await navigator.clipboard.writeText(text); // A page without HTTPS has no clipboard.
    noteCopy();
    setCopying("copied");
  }
  return (
    <div class="stack narrow">
      <Steps current="stepReview" />
      <Heading>{t("challengedTitle")}</Heading>
      <Notice tone="info" title={t("challengedNotCast")}>
        {t("challengedText")}
      </Notice>
      <div class="card">
        <dl class="facts">
          <Fact label="testFingerprint" wide>
            <Code>{fingerprint(opened.ciphertext)}</Code>
          </Fact>
        </dl>
        {link.length <= MAX_QR_LENGTH && (
          <>
            <QrCode text={link} label={t("challengeQr")} />
            <p>{t("challengedScan")}</p>
          </>
        )}
        <p>{t("challengedPaste")}</p>
        <pre dir="ltr" ref={shown}>
          {text}
        </pre>
        <div class="actions">
          <Action label="copy" onClick={() => void copy().catch(() => setCopying("copyYourself"))} />
          <Action label="download" onClick={() => download(FILE_NAME, `${text}\n`)} />
          <span role="status">{copying && t(copying)}</span>
        </div>
        <Disclosure title="challengedCommand">
          <pre dir="ltr">{`hustings challenge ${FILE_NAME} --board ${replica} --election ${spell(election.id)}`}</pre>
        </Disclosure>
      </div>
      <Action label="backToReview" primary onClick={onBack} />
    </div>
  );
}

function Opened({ board, body }: { board: Board; body: Uint8Array }) {
  const { t } = useText();
  const { election } = board;
  const [opened, setOpened] = useState<{ encryption: Encryption; marks: Marks } | "dishonest">();
  useTask(
    async (signal) => {
      const encryption = decodeEncryption(election, body);
      setOpened({
        encryption,
        marks: openEncryption(election, await board.keys(encryption.class, signal), encryption),
      });
    },
    () => setOpened("dishonest"),
    [],
  );
  if (!opened) return <Busy label="loading" />;
  if (opened === "dishonest") return <Notice tone="bad">{t("openDishonest")}</Notice>;
  return (
    <div class="stack">
      <Notice tone="info">{t("openGood")}</Notice>
      <dl class="facts">
        <Fact label="testFingerprint" wide>
          <Code>{fingerprint(opened.encryption.ciphertext)}</Code>
        </Fact>
      </dl>
      {at(election.classes, opened.encryption.class).contests.map((i) => (
        <Marked key={i} contest={at(election.manifest.contests, i)} marked={at(opened.marks, i)} />
      ))}
    </div>
  );
}

/** `given` is the text that came in the link, if any did. `onEdit` hears that the reader has brought one. */
export function ChallengeCheck({ board, given, onEdit }: { board: Board; given?: string; onEdit: () => void }) {
  const { t } = useText();
  const [text, setText] = useState(given || undefined);
  const body = text === undefined ? undefined : readChallenge(board.election, text);
  useListeners((signal) => addEventListener("paste", noteCopy, { signal }), []);
  function take(next?: string) {
    setText(next);
    onEdit();
  }
  const verdict = (
    <div role="status">
      {body ? (
        <Opened key={text} board={board} body={body} />
      ) : (
        text !== undefined && <Notice tone="warn">{t("openBad")}</Notice>
      )}
    </div>
  );
  if (given && body && text === given) return verdict;
  return (
    <>
      <p class="muted">{t("openHelp")}</p>
      <FileForm limit={MAX_CHALLENGE_SIZE} initial={given} onText={take} />
      {verdict}
    </>
  );
}
