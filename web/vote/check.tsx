/** The page at the other end of a letter's check link. It shows what a saved ballot holds, and stores nothing. */
import { useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import { CheckFailed, checkVote, parseCheckCode, type CheckCode } from "../client/check.ts";
import type { Member } from "../client/link.ts";
import { AWAY_MS, IDLE_MS } from "../client/memory.ts";
import { SpellingError } from "../protocol/code.ts";
import { at } from "../protocol/lists.ts";
import type { Election } from "../protocol/manifest.ts";
import type { Marks } from "../protocol/marks.ts";
import { readCode } from "../ui/code.ts";
import { Field, Form } from "../ui/forms.tsx";
import { Busy, Disclosure, Notice } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { useListeners, useTask } from "../ui/watch.ts";
import { Attendance } from "./attendance.tsx";
import { hasCheckLinks } from "./checkcode.tsx";
import { noteCopy } from "./clipboard.tsx";
import { Marked } from "./marks.tsx";

/** A dishonest page can give a code that only looks miscopied, so after so many tries the member is told to report it. */
const FAIR_TRIES = 2;

interface Given {
  readonly member: Member;
  readonly code: CheckCode;
}

function readCheckCode(election: Election, typed: string): CheckCode | "checkCodeLength" | "checkCodeChecksum" {
  try {
    return parseCheckCode(election, typed);
  } catch (error) {
    if (!(error instanceof SpellingError)) throw error;
    return error.reason === "checksum" ? "checkCodeChecksum" : "checkCodeLength";
  }
}

/** Without a `linked` member, it takes the slot and class from a voting code. */
function CheckForm({ board, linked, onGiven }: { board: Board; linked?: Member; onGiven: (given: Given) => void }) {
  const { t } = useText();
  const { election } = board;
  const [typed, setTyped] = useState({ voting: "", check: "" });
  const [tried, setTried] = useState(false);
  const [wrongTries, setWrongTries] = useState(0);
  const read = ({ voting, check }: typeof typed) => ({
    member: linked ?? readCode(election, voting),
    code: readCheckCode(election, check),
  });
  const { member, code } = read(typed);
  useListeners((signal) => addEventListener("paste", noteCopy, { signal }), []);

  /** A good code opens the vote, so it never waits in the field. */
  function edit(next: typeof typed) {
    const { member, code } = read(next);
    setTyped(next);
    setTried(false);
    if (typeof member === "string" || typeof code === "string") return;
    onGiven({ member: { slot: member.slot, class: member.class }, code });
  }
  /** Only a form with a mistake is ever submitted. */
  function submit() {
    setTried(true);
    if (typeof code === "string") setWrongTries(wrongTries + 1);
  }
  return (
    <>
      <p>
        {t(linked ? "checkHelp" : "checkHelpUnlinked")} {!linked && hasCheckLinks(board) && t("checkHelpLink")}
      </p>
      <Form onSubmit={submit}>
        {!linked && (
          <Field
            label={t("code")}
            value={typed.voting}
            onInput={(voting) => edit({ ...typed, voting })}
            hint="codeFormat"
            error={tried && typeof member === "string" ? member : undefined}
            success={typeof member === "string" ? undefined : "codeAccepted"}
          />
        )}
        <Field
          label={t("checkCode")}
          value={typed.check}
          onInput={(check) => edit({ ...typed, check })}
          hint="codeFormat"
          error={tried && typeof code === "string" ? code : undefined}
        />
        <div class="actions">
          <button class="button primary">{t("check")}</button>
        </div>
      </Form>
      {wrongTries >= FAIR_TRIES && (
        <Notice tone="bad" title={t("uncheckedTitle")}>
          {t("uncheckedText")}
        </Notice>
      )}
      <Disclosure title="checkMissingTitle">
        <p>{t("checkMissingText")}</p>
        <p>{t("checkNeverOffered")}</p>
      </Disclosure>
      <Disclosure title="checkPrivacyTitle">
        <p>{t("checkPrivacyText")}</p>
      </Disclosure>
    </>
  );
}

function Verdict({ board, given: { member, code } }: { board: Board; given: Given }) {
  const { t } = useText();
  const { classes, manifest } = board.election;
  const [verdict, setVerdict] = useState<Marks | "failed" | "broken">();
  useTask(
    async (signal) => setVerdict(await checkVote(board, member, code, signal)),
    (error) => setVerdict(error instanceof CheckFailed ? "failed" : "broken"),
    [],
  );
  if (!verdict) return <Busy label="checkAsking" />;
  if (verdict === "broken") return <Notice tone="warn">{t("checkBroken")}</Notice>;
  if (verdict === "failed") {
    return (
      <Notice tone="bad" title={t("checkFailedTitle")}>
        {t("checkFailedText")} {board.restored && t("restoredText")}
      </Notice>
    );
  }
  return (
    <div class="stack">
      <Notice tone="info" title={t("checkedTitle")}>
        {t("checkedText")}
      </Notice>
      {at(classes, member.class).contests.map((i) => (
        <Marked key={i} contest={at(manifest.contests, i)} marked={at(verdict, i)} />
      ))}
    </div>
  );
}

/** Nobody has said whose device this is, so what it shows goes when it is left alone. A member who is typing may be copying from another tab. */
export function VoteCheck({ board, linked }: { board: Board; linked?: Member }) {
  const [given, setGiven] = useState<Given>();
  const [turn, setTurn] = useState(0);
  function clear() {
    setGiven(undefined);
    setTurn(turn + 1);
  }
  const member = linked && linked.class < board.election.classes.length ? linked : undefined;
  return (
    <>
      {!given && <CheckForm key={turn} board={board} linked={member} onGiven={setGiven} />}
      <div role="status">{given && <Verdict board={board} given={given} />}</div>
      <Attendance key={`${turn} ${!given}`} awayMs={given ? AWAY_MS : IDLE_MS} onGone={clear} />
    </>
  );
}
