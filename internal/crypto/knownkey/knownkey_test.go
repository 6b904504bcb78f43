package knownkey

import (
	"bytes"
	"crypto/ed25519"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
)

// agree fails unless both checks give one verdict, which it returns.
func agree(t *testing.T, key [32]byte, message, signature []byte) bool {
	t.Helper()
	want := ed25519.Verify(key[:], message, signature)
	if Verify(key, message, signature) != want {
		t.Fatalf("the library says %v to the signature %x on %x under %x", want, signature, message, key)
	}
	return want
}

func signed(seed byte, message []byte) (key [32]byte, signature []byte) {
	secret := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, 32))
	return [32]byte(secret[32:]), ed25519.Sign(secret, message)
}

// unreduced adds the group's order to a signature's response.
func unreduced(signature []byte) []byte {
	order, _ := new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	response := slices.Clone(signature[32:])
	slices.Reverse(response)
	order.Add(order, new(big.Int).SetBytes(response)).FillBytes(response)
	slices.Reverse(response)
	return slices.Concat(signature[:32], response)
}

func TestSameVerdicts(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for bit := range 8 * ed25519.SignatureSize {
		message := make([]byte, bit%100)
		_, _ = random.Read(message)
		key, signature := signed(byte(bit%7), message)
		if !agree(t, key, message, signature) {
			t.Fatal("a true signature is refused")
		}
		agree(t, key, message, unreduced(signature))
		agree(t, key, message, signature[:bit/8])
		agree(t, key, append(message, 0), signature)
		signature[bit/8] ^= 1 << (bit % 8)
		agree(t, key, message, signature)
	}
}

// Libraries differ over points of small order, and over second spellings of them. Two checkers must not.
func TestSmallOrders(t *testing.T) {
	nearModulus := func(low byte) [32]byte {
		return [32]byte(slices.Concat([]byte{low}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f}))
	}
	points := [][32]byte{{}, {31: 0x80}, {1}, {1, 31: 0x80}, {2}, nearModulus(0xec), nearModulus(0xed), nearModulus(0xee)}
	accepted := 0
	for _, key := range points {
		for _, commitment := range points {
			for message := range byte(8) {
				if agree(t, key, []byte{message}, append(commitment[:], make([]byte, 32)...)) {
					accepted++
				}
			}
		}
	}
	if accepted == 0 {
		t.Error("no case reaches the last comparison")
	}
}

func FuzzVerify(f *testing.F) {
	key, signature := signed(1, []byte("a checkpoint"))
	f.Add(key[:], []byte("a checkpoint"), signature)
	f.Fuzz(func(t *testing.T, key, message, signature []byte) {
		if len(key) == ed25519.PublicKeySize {
			agree(t, [32]byte(key), message, signature)
		}
	})
}

func BenchmarkVerify(b *testing.B) {
	message := make([]byte, 120)
	key, signature := signed(1, message)
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			ed25519.Verify(key[:], message, signature)
		}
	})
	b.Run("tables", func(b *testing.B) {
		for b.Loop() {
			Verify(key, message, signature)
		}
	})
}
