/** Lets a tab show its check code again after a lock or a reload, to whoever gives it the member's codes. */
import { xchacha20poly1305 } from "@noble/ciphers/chacha.js";
import { managedNonce } from "@noble/ciphers/utils.js";
import { useMemo } from "preact/hooks";
import type { Proved } from "../client/board.ts";
import { keptCheckCode, lastLock } from "../client/memory.ts";
import type { Voter } from "../client/voter.ts";
import { fromHex, fromUtf8, hex, utf8 } from "../protocol/bytes.ts";
import { useListeners } from "../ui/watch.ts";
import { holdUnderPin } from "./pin.tsx";

const lock = () => lastLock.read()[0] ?? "";

/** Returns the encrypted check code that this tab keeps. A lock by hand, in any tab, voids it. */
export function sealedCheckCode(): string | undefined {
  const [before, sealed] = keptCheckCode().read();
  return before === lock() ? sealed : undefined;
}

const cipher = (voter: Voter, ballot: Proved<"ballot">) => managedNonce(xchacha20poly1305)(voter.checkCodeKey(ballot));

function readKept(voter: Voter, ballot: Proved<"ballot">): string | undefined {
  const sealed = sealedCheckCode();
  try {
    return sealed && fromUtf8(cipher(voter, ballot).decrypt(fromHex(sealed)));
  } catch {
    return undefined; // It is for another member's ballot.
  }
}

/** Returns a saved ballot's check code. For a wallet that is `exposed` to the next person, only the PIN brings it back. */
export function useCheckCode(voter: Voter, ballot: Proved<"ballot"> | undefined, own: boolean, exposed: boolean) {
  const kept = useMemo(() => (ballot && !exposed ? readKept(voter, ballot) : undefined), [ballot?.text]);
  const code = ballot && (voter.checkCode(ballot) ?? kept);
  const lockAtStart = useMemo(lock, []);
  useListeners(
    (signal) => {
      if (!ballot || !code) return;
      const lines = exposed ? [] : [lockAtStart, hex(cipher(voter, ballot).encrypt(utf8(code)))];
      const keep = () => keptCheckCode(own).write(lines);
      if (exposed) holdUnderPin(voter, code, lockAtStart, signal);
      if (own) {
        // The tab stores the voting codes too, and a browser keeps what a closed tab stored. So this is only for a reload.
        keptCheckCode().write([]);
        addEventListener("pagehide", keep, { signal, capture: true });
      } else {
        keep();
        document.addEventListener("visibilitychange", keep, { signal });
      }
    },
    [code, own, exposed],
  );
  return code;
}
