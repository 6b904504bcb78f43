package browser

import (
	"bytes"
	"crypto/hmac"
	"crypto/mlkem"
	"crypto/rand"
	"crypto/sha256"
	"crypto/sha3"
	"crypto/tls"
	"errors"
	"net"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// This file is the client's side of a full TLS 1.3 handshake (RFC 8446), with the work left out that makes no
// difference to a server's. The certificate goes unchecked, and the key shares are those of the secrets 1 and 0, under
// which the agreed secret can be read off the server's share. The server's arithmetic takes constant time, so it does all that
// it would for a browser. This is wholly INSECURE, and fit only to make load. See journal/voting/cheap-devices.md.

// The numbers of messages and extensions.
const (
	messageClientHello, messageServerHello, messageExtensions, messageFinished = 1, 2, 8, 20

	extensionName, extensionGroups, extensionSignatures, extensionProtocols = 0, 10, 13, 16
	extensionVersions, extensionResumption, extensionKeyShare               = 43, 45, 51
)

var (
	// basePoint is the X25519 key of the secret 1.
	basePoint = append([]byte{9}, make([]byte, 31)...)
	// latticeKey is the ML-KEM key of the secret 0.
	latticeKey     = make([]byte, mlkem.EncapsulationKeySize768)
	latticeKeyHash = sha3.Sum256(latticeKey)

	choiceOfHTTP2 = field(extensionProtocols, sized([]byte("\x02h2")))

	offer = slices.Concat(
		field(extensionGroups, sized(numbers(tls.X25519MLKEM768, tls.X25519, tls.CurveP256, tls.CurveP384))),
		field(extensionSignatures, sized(numbers(tls.ECDSAWithP256AndSHA256, tls.PSSWithSHA256, tls.PKCS1WithSHA256, tls.ECDSAWithP384AndSHA384))),
		field(extensionProtocols, sized([]byte("\x02h2\x08http/1.1"))),
		field(extensionVersions, []byte{4}, numbers[uint16](tls.VersionTLS13, tls.VersionTLS12)),
		field(extensionResumption, []byte{1, 1}),
		field(extensionKeyShare, sized(field(uint16(tls.X25519MLKEM768), latticeKey, basePoint), field(uint16(tls.X25519), basePoint))))
)

func numbers[T ~uint16](values ...T) (encoded []byte) {
	for _, value := range values {
		encoded = append(encoded, byte(value>>8), byte(value))
	}
	return encoded
}

// sized joins parts, after their length in two bytes.
func sized(parts ...[]byte) []byte {
	joined := slices.Concat(parts...)
	return append(numbers(uint16(len(joined))), joined...)
}

func field(number uint16, parts ...[]byte) []byte { return append(numbers(number), sized(parts...)...) }

func message(kind byte, parts ...[]byte) []byte { return append([]byte{kind, 0}, sized(parts...)...) }

func clientHello(serverName string) []byte {
	var random, session [32]byte
	_, _ = rand.Read(random[:]) // It never fails.
	_, _ = rand.Read(session[:])
	var name []byte
	if net.ParseIP(serverName) == nil {
		name = field(extensionName, sized([]byte{0}, sized([]byte(serverName))))
	}
	ciphers := numbers(tls.TLS_AES_128_GCM_SHA256, tls.TLS_AES_256_GCM_SHA384, tls.TLS_CHACHA20_POLY1305_SHA256)
	noCompression := []byte{1, 0}
	return message(messageClientHello, numbers[uint16](tls.VersionTLS12), random[:], []byte{byte(len(session))}, session[:],
		sized(ciphers), noCompression, numbers(uint16(len(name)+len(offer))), name, offer)
}

// serverHello is what a server has chosen.
type serverHello struct {
	cipher, group uint16
	share         cryptobyte.String
}

func parseServerHello(data cryptobyte.String) (hello serverHello, err error) {
	const lengthVersionAndRandom, compression = 3 + 2 + 32, 1
	var kind uint8
	var session, extensions, extension cryptobyte.String
	ok := data.ReadUint8(&kind) && kind == messageServerHello && data.Skip(lengthVersionAndRandom) && data.ReadUint8LengthPrefixed(&session) &&
		data.ReadUint16(&hello.cipher) && data.Skip(compression) && data.ReadUint16LengthPrefixed(&extensions)
	for number := uint16(0); ok && number != extensionKeyShare; {
		ok = extensions.ReadUint16(&number) && extensions.ReadUint16LengthPrefixed(&extension)
	}
	ok = ok && extension.ReadUint16(&hello.group) && extension.ReadUint16LengthPrefixed(&hello.share)
	if !ok {
		return hello, errors.New("the server did not take one of the key shares of TLS 1.3")
	}
	return hello, nil
}

// secret returns the one that the server's share gives.
func (hello serverHello) secret() []byte {
	if len(hello.share) < mlkem.CiphertextSize768 {
		return hello.share
	}
	return append(decapsulate(hello.share[:mlkem.CiphertextSize768]), hello.share[mlkem.CiphertextSize768:]...)
}

// decapsulate is that of FIPS 203, for the secret 0. A ciphertext ends with four bits for each bit of the
// message, which nothing then masks: they are near 8 for a one, and near 0 or 16 for a zero.
func decapsulate(ciphertext []byte) []byte {
	var plain [32]byte
	ending := ciphertext[len(ciphertext)-4*len(plain):]
	for i := range 8 * len(plain) {
		if value := ending[i/2] >> (4 * (i % 2)) & 15; value >= 4 && value < 12 {
			plain[i/8] |= 1 << (i % 8)
		}
	}
	digest := sha3.Sum512(slices.Concat(plain[:], latticeKeyHash[:]))
	return digest[:mlkem.SharedKeySize]
}

// mac is also HKDF-Extract.
func mac(key, data []byte) []byte {
	h := hmac.New(sha256.New, key)
	h.Write(data)
	return h.Sum(nil)
}

// expand is HKDF-Expand-Label, for at most one block.
func expand(secret []byte, label string, context []byte, length int) []byte {
	label = "tls13 " + label
	return mac(secret, slices.Concat([]byte{0, byte(length), byte(len(label))}, []byte(label), []byte{byte(len(context))}, context, []byte{1}))[:length]
}

// nextSecret goes from one stage of the key schedule to the next.
func nextSecret(secret, input []byte) []byte {
	empty := sha256.Sum256(nil)
	return mac(expand(secret, "derived", empty[:], sha256.Size), input)
}

func finished(secret, transcript []byte) []byte {
	return message(messageFinished, mac(expand(secret, "finished", nil, sha256.Size), transcript))
}

var (
	zeros       = make([]byte, sha256.Size)
	earlySecret = mac(zeros, zeros)
)

// quickHandshake returns once the server has finished, and reports whether it chose HTTP/2. The client's last message leaves with its first data.
func quickHandshake(socket net.Conn, serverName string) (r *records, shared bool, err error) {
	r = &records{socket: socket}
	transcript := sha256.New()
	sent := clientHello(serverName)
	transcript.Write(sent)
	if _, err := socket.Write(append(recordHeader(recordHandshake, len(sent)), sent...)); err != nil {
		return nil, false, err
	}
	received, err := r.nextMessage()
	if err != nil {
		return nil, false, err
	}
	transcript.Write(received)
	hello, err := parseServerHello(received)
	if err != nil {
		return nil, false, err
	}

	secret := nextSecret(earlySecret, hello.secret())
	traffic := func(label string) []byte { return expand(secret, label, transcript.Sum(nil), sha256.Size) }
	ours, theirs := traffic("c hs traffic"), traffic("s hs traffic")
	if err := errors.Join(r.out.rekey(hello.cipher, ours), r.in.rekey(hello.cipher, theirs)); err != nil {
		return nil, false, err
	}
	for received[0] != messageFinished {
		received, err = r.nextMessage()
		if err != nil {
			return nil, false, err
		}
		if received[0] == messageFinished && !bytes.Equal(received, finished(theirs, transcript.Sum(nil))) {
			return nil, false, errors.New("the server saw another handshake")
		}
		shared = shared || received[0] == messageExtensions && bytes.Contains(received, choiceOfHTTP2)
		transcript.Write(received)
	}
	changeCipher := append(recordHeader(recordChangeCipher, 1), 1)
	r.unsent = r.out.seal(changeCipher, recordHandshake, finished(ours, transcript.Sum(nil)))
	secret = nextSecret(secret, zeros)
	return r, shared, errors.Join(r.out.rekey(hello.cipher, traffic("c ap traffic")), r.in.rekey(hello.cipher, traffic("s ap traffic")))
}
