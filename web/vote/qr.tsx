import { encodeQR } from "qr";

/** A longer text makes a picture too fine for a camera to read from a phone's screen. */
export const MAX_QR_LENGTH = 1200;

/** Draws a QR code, dark on light in either colour scheme, with the margin that readers need. */
export function QrCode({ text, label }: { text: string; label: string }) {
  const rows = encodeQR(text, "raw", { ecc: "low", border: 4 });
  const path = rows.flatMap((row, y) => row.map((dark, x) => (dark ? `M${x} ${y}h1v1h-1z` : ""))).join("");
  return (
    <svg class="qr" viewBox={`0 0 ${rows.length} ${rows.length}`} role="img" aria-label={label}>
      <path d={path} />
    </svg>
  );
}
