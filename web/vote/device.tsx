/**
 * Whether the device is the member's own. Until they say so it counts as shared: the page then locks when it is left in
 * the background, and stores no typed code. The answer is one member's, so the next is asked afresh.
 */
import { useMemo, useState } from "preact/hooks";
import { ownCodes, ownDevice } from "../client/memory.ts";
import { onChange } from "../client/tabs.ts";
import { Wallet } from "../client/wallet.ts";
import type { Election } from "../protocol/manifest.ts";
import type { TypedCode } from "../ui/code.ts";
import { Action, Code } from "../ui/parts.tsx";
import { useText } from "../ui/text.tsx";
import { useListeners } from "../ui/watch.ts";
import { Message } from "./screen.tsx";
import { completeSet } from "./welcome.tsx";

export interface Device {
  /** The tag of the visit that is open, if one is. */
  readonly tag?: string;
  readonly own: boolean;
  readonly setOwn: (own: boolean) => void;
  /** Takes back this member's word that it is their own. Those of the rest of a household stand. */
  readonly disown: () => void;
}

const tagOf = (election: Election, codes: readonly TypedCode[]) => new Wallet(election, codes).tag();

/** Returns the codes of the visit that this tab had open before it was reloaded, if the device is that member's own. */
export function keptCodes(election: Election): TypedCode[] | undefined {
  const codes = completeSet(election, ownCodes.read());
  if (codes && ownDevice.read().includes(tagOf(election, codes))) return codes;
  ownCodes.write([]);
  return undefined;
}

/** A household shares its own device, and a browser may call a retyped address a reload. So the reader says whose codes these are. */
export function WhoseCodes({ codes, onAnswer }: { codes: readonly TypedCode[]; onAnswer: (mine: boolean) => void }) {
  return (
    <Message tone="info" icon="lock" title="whoseTitle" text="whoseText">
      <div class="card">
        {codes.map(({ text }) => (
          <Code key={text}>{`…${text.slice(-4)}`}</Code>
        ))}
      </div>
      <div class="actions">
        <Action label="whoseMine" onClick={() => onAnswer(true)} />
        <Action label="whoseOther" onClick={() => onAnswer(false)} />
      </div>
    </Message>
  );
}

/** `codes` are those of the visit that is open, if one is. */
export function useDevice(election: Election, codes?: readonly TypedCode[]): Device {
  const tag = useMemo(() => codes && tagOf(election, codes), [codes]);
  const [owners, setOwners] = useState(() => ownDevice.read().join());
  const own = !!tag && owners.includes(tag);
  useListeners(
    (signal) => {
      const look = () => setOwners(ownDevice.read().join());
      look();
      onChange(look, signal);
    },
    [tag],
  );
  useListeners(
    (signal) => {
      if (!codes) return;
      // A phone may discard a hidden tab without warning, so the codes cannot wait for the page to be left.
      const keep = () => ownCodes.write(own ? codes.map(({ text }) => text) : []);
      keep();
      document.addEventListener("visibilitychange", keep, { signal });
    },
    [codes, own],
  );
  function keepOwners(tags: readonly string[]) {
    ownDevice.write(tags);
    setOwners(tags.join());
  }
  return {
    tag,
    own,
    setOwn: (own) => keepOwners(own && tag ? [...ownDevice.read(), tag] : []),
    disown: () => keepOwners(ownDevice.read().filter((owner) => owner !== tag)),
  };
}

/** Asks the question in place of a plain Start, so that it costs no tap and cannot be passed over. */
export function StartButtons({ device, onStart }: { device: Device; onStart: () => void }) {
  const { t } = useText();
  function start(own: boolean) {
    device.setOwn(own);
    onStart();
  }
  return (
    <div class="stack tight">
      <Action label="startOwn" primary onClick={() => start(true)} />
      <Action label="start" onClick={() => start(false)} />
      <p class="muted note">{t("sharedHelp")}</p>
    </div>
  );
}

/** Lets a member give or change the answer on a first screen that has no Start. */
export function OwnDeviceBox({ device }: { device: Device }) {
  const { t } = useText();
  return (
    <label class="confirm">
      <input type="checkbox" checked={device.own} onChange={(event) => device.setOwn(event.currentTarget.checked)} />
      {t("ownDevice")}
    </label>
  );
}
