import { generate } from "lean-qr/nano";

/** A longer text makes a picture too fine for a camera to read from a phone's screen. */
export const MAX_QR_LENGTH = 1200;

const MARGIN = 4;

/** Draws a QR code, dark on light in either colour scheme, with the margin that readers need. */
export function QrCode({ text, label }: { text: string; label: string }) {
  const code = generate(text);
  const side = code.size + 2 * MARGIN;
  let path = "";
  for (let y = 0; y < code.size; y++) {
    for (let x = 0; x < code.size; x++) if (code.get(x, y)) path += `M${x + MARGIN} ${y + MARGIN}h1v1h-1z`;
  }
  return (
    <svg class="qr" viewBox={`0 0 ${side} ${side}`} role="img" aria-label={label}>
      <path d={path} />
    </svg>
  );
}
