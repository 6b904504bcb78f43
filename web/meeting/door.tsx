/** Everything outside a member's attendance: giving the codes once, checking a vote, and leaving. */
import { useLayoutEffect, useState } from "preact/hooks";
import type { Board } from "../client/board.ts";
import type { Link, Member } from "../client/link.ts";
import { acrossLetters, cameInLinks, meetingCodes } from "../client/memory.ts";
import { lockOtherTabs, onLock } from "../client/tabs.ts";
import { Wallet } from "../client/wallet.ts";
import { spell } from "../protocol/code.ts";
import type { Election } from "../protocol/manifest.ts";
import type { TypedCode } from "../ui/code.ts";
import { fetchImages } from "../ui/images.tsx";
import { Action, Code, Fact, Heading, Notice } from "../ui/parts.tsx";
import { Own, useText } from "../ui/text.tsx";
import { useListeners } from "../ui/watch.ts";
import { CodePageLinks } from "../vote/codepages.tsx";
import { goodCodes, joinLetters } from "../vote/letters.ts";
import { Message } from "../vote/screen.tsx";
import { CodeForm, completeSet } from "../vote/welcome.tsx";
import { RoundCheck } from "./check.tsx";
import { Hall } from "./hall.tsx";

type View =
  | { readonly is: "entering"; readonly typed: readonly string[]; readonly more?: boolean }
  | { readonly is: "present"; readonly codes: readonly TypedCode[] }
  | { readonly is: "checking"; readonly member?: Member }
  | { readonly is: "left"; readonly linked: boolean }
  | { readonly is: "mismatch" };

const NEWCOMER: View = { is: "entering", typed: [] };

const linkNote = (election: Election, codes: readonly TypedCode[]) => cameInLinks(new Wallet(election, codes).tag());

/** Returns the view for a link, or for the codes that this tab held before it was reloaded. */
function arrive(election: Election, link: Link): View {
  if (link.check) return { is: "checking", member: link.check.member };
  const letters = joinLetters(election, link.codes);
  if (!letters) return { is: "mismatch" };
  // The link may be one that the member has opened before, or may replace one registrar's code.
  const given = goodCodes(election, letters.typed);
  const held = goodCodes(election, meetingCodes().read()).filter((own) =>
    given.every(({ slot, registrar }) => slot === own.slot && registrar !== own.registrar),
  );
  const codes = completeSet(election, [...held.map(({ text }) => text), ...letters.typed]);
  if (codes && link.codes.length > 0) linkNote(election, codes).write(["linked"]);
  return codes ? { is: "present", codes } : { is: "entering", typed: letters.typed, more: letters.some.length > 0 };
}

export function Door({ board, link }: { board: Board; link: Link }) {
  const { t } = useText();
  const { election } = board;
  const { manifest, cards } = election;
  const [view, setView] = useState<View>();
  useLayoutEffect(() => setView(arrive(election, link)), [link]);
  useListeners(() => fetchImages(board, [manifest.logo]), []);
  function lock(next: View) {
    meetingCodes().write([]);
    setView(next);
  }
  const left = (codes: readonly TypedCode[]): View => ({
    is: "left",
    linked: linkNote(election, codes).read().length > 0,
  });
  useListeners(
    (signal) => {
      if (view?.is === "entering") meetingCodes().write([]); // A reload must not give one member another's place.
      if (view?.is !== "present") return;
      meetingCodes().write(view.codes.map(({ text }) => text));
      acrossLetters.write([]);
      onLock(() => lock(left(view.codes)), signal);
    },
    [view],
  );

  if (!view) return null;
  if (view.is === "present") {
    const leave = () => {
      lockOtherTabs();
      lock(left(view.codes));
    };
    const key = view.codes.map(({ text }) => text).join();
    return <Hall key={key} board={board} codes={view.codes} onLeave={leave} onNewCode={() => lock(NEWCOMER)} />;
  }
  if (view.is === "checking") {
    const back = () => setView(arrive(election, { ...link, codes: [], check: undefined }));
    return <RoundCheck board={board} member={view.member} onDone={back} />;
  }
  if (view.is === "mismatch") return <Message tone="bad" title="mismatchTitle" text="mismatchText" />;
  if (view.is === "left") {
    return (
      <Message tone="info" icon="lock" title="leftTitle" text="leftText">
        {view.linked && <Notice tone="warn">{t("leftLinked")}</Notice>}
        <div class="actions">
          <Action label="startAgain" primary onClick={() => setView(NEWCOMER)} />
        </div>
      </Message>
    );
  }
  const n = cards.registrar.length;
  return (
    <div class="stack narrow">
      <div class="stack tight">
        <Heading key={view.more}>{t(view.more ? "welcomeMoreTitle" : "enterTitle")}</Heading>
        {manifest.introduction && !view.more && (
          <p class="prose">
            <Own text={manifest.introduction} />
          </p>
        )}
        <p class="lead">{t(view.more ? "welcomeMoreText" : n > 1 ? "welcomeMany" : "welcomeOne", { n })}</p>
      </div>
      <div class="card">
        <CodeForm
          election={election}
          given={view.typed}
          onEdit={(typed) => setView({ ...view, typed })}
          onCodes={(codes) => setView({ is: "present", codes })}
        />
        <p class="muted">{t("enterOnce")}</p>
        <CodePageLinks election={election} pages={manifest.code_pages ?? []} />
        <hr />
        <dl class="facts">
          <Fact label="fingerprint" wide>
            <Code>{spell(election.id)}</Code>
            <p class="muted note">{t("fingerprintHelp")}</p>
          </Fact>
        </dl>
      </div>
      <div class="links">
        <button class="link" onClick={() => setView({ is: "checking" })}>
          {t("checkTitle")}
        </button>
      </div>
    </div>
  );
}
