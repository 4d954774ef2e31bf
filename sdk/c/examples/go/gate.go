// A fare gate, in full, with the arguments, settings and input of ../gate.c, but for its till.
//
//	CGO_CFLAGS=-I$PWD/../../include CGO_LDFLAGS="-L$PWD/../../lib -Wl,-rpath,$PWD/../../lib" go build
package main

/*
#cgo LDFLAGS: -lridgeline_gate
#include <ridgeline_gate.h>

int sign(void *, uint8_t *, uint8_t *, size_t, uint8_t *);
int openBarrier(void *, char *);
void settled(void *, char *, char *);
*/
import "C"

import (
	"bufio"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log"
	"os"
	"runtime"
	"runtime/cgo"
	"unsafe"
)

// Anyone can work these keys out. A real card signs for itself, and the gate never sees its key.
func demoCard(wallet uint64) ed25519.PrivateKey {
	seed := sha256.Sum256(binary.LittleEndian.AppendUint64([]byte("\x40\x06\x00\x00\x00wallet"), wallet))
	return ed25519.NewKeyFromSeed(seed[:])
}

// A callback must not panic, since that would leave it without returning.
//
//export sign
func sign(context unsafe.Pointer, id, fare *C.uint8_t, fareSize C.size_t, signature *C.uint8_t) C.int {
	card := (*cgo.Handle)(context).Value().(ed25519.PrivateKey)
	copy(unsafe.Slice((*byte)(signature), 64), ed25519.Sign(card, unsafe.Slice((*byte)(id), 32)))
	return 1
}

//export openBarrier
func openBarrier(context unsafe.Pointer, fareID *C.char) C.int {
	if _, err := fmt.Println("open"); err != nil {
		return 0
	}
	return 1
}

//export settled
func settled(context unsafe.Pointer, fareID, outcome *C.char) {
	fmt.Println("late:", C.GoString(outcome))
}

func tap(gate C.rl_gate, card ed25519.PrivateKey, price uint64) (C.rl_status, string) {
	key, context := card.Public().(ed25519.PublicKey), cgo.NewHandle(card)
	defer context.Delete()
	var pinner runtime.Pinner
	defer pinner.Unpin()
	pinner.Pin(&key[0])
	pinner.Pin(&context)

	var message [512]C.char
	status := C.rl_gate_tap(gate, &C.rl_tap{
		key:     (*C.uint8_t)(&key[0]),
		price:   C.uint64_t(price),
		sign:    C.rl_sign_fn(C.sign),
		open:    C.rl_open_fn(C.openBarrier),
		context: unsafe.Pointer(&context),
	}, &message[0], C.size_t(len(message)))
	return status, C.GoString(&message[0])
}

func main() {
	if len(os.Args) != 5 {
		log.Fatal("usage: gate GATEWAY_URL[,SPARE_URL] GENESIS_FILE STATE_FOLDER MERCHANT_ADDRESS")
	}
	// These strings are made once, and never freed.
	options := C.rl_options{
		gateways:       C.CString(os.Args[1]),
		genesis:        C.CString(os.Args[2]),
		folder:         C.CString(os.Args[3]),
		merchant:       C.CString(os.Args[4]),
		bearer:         C.CString(os.Getenv("RIDGELINE_TOKEN")),
		reference:      C.CString("gate-17"),
		refunds:        C.CString(os.Getenv("RIDGELINE_REFUNDS")),
		refunds_bearer: C.CString(os.Getenv("RIDGELINE_REFUNDS_TOKEN")),
		settled:        C.rl_settled_fn(C.settled),
	}
	var gate C.rl_gate
	var message [512]C.char
	if C.rl_gate_open(&options, &gate, &message[0], C.size_t(len(message))) != C.RL_OK {
		log.Fatal(C.GoString(&message[0]))
	}
	defer C.rl_gate_close(gate, nil, 0)

	for taps := bufio.NewScanner(os.Stdin); taps.Scan(); {
		var wallet, price uint64
		if _, err := fmt.Sscan(taps.Text(), &wallet, &price); err != nil {
			log.Fatal("a tap is a wallet and a fare: ", err)
		}
		switch status, said := tap(gate, demoCard(wallet), price); {
		case status == C.RL_STOPPED:
			log.Fatal(said)
		case status < 0:
			// The gate goes on, since it may have fares to refund.
			log.Print(said)
			fmt.Println("closed: out of service, use another gate")
		case status != C.RL_PAID:
			fmt.Println("closed:", said)
		}
	}
}
