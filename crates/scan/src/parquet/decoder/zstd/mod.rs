mod bits; mod fse; mod literals; mod sequences;
use literals::{Literals, Section}; use sequences::Sequences;
const BLOCK_BYTES: usize = 128 << 10;
const SLACK: usize = 64;
fn widest<R>(f: impl FnOnce()->R)->R { #[inline(never)] #[target_feature(enable="avx512dq,avx512vbmi,bmi1,bmi2,lzcnt,popcnt")] fn w<R>(f: impl FnOnce()->R)->R{f()} unsafe{w(f)} }
pub fn frame(mut input:&[u8], st:&mut [usize;2])->Option<Vec<u8>>{
 let d=input[4]; let n=[(d>>5&1) as usize,2,4,8][(d>>6) as usize]; input=&input[5+(1-(d>>5&1)) as usize..]; let size=bits::little_endian(input.split_off(..n)?) as usize+if n==2{256}else{0};
 let mut all:Vec<u8>=Vec::with_capacity(size+SLACK); let out=all.spare_capacity_mut(); let (mut l,mut s,mut w)=(Literals::default(),Sequences::new(),0);
 loop { let h=bits::little_endian(input.split_off(..3)?) as usize; match h>>1&3 { 0=>{out[w..w+h/8].write_copy_of_slice(input.split_off(..h/8)?); w+=h/8} 2=>{ let mut b=input.split_off(..h/8)?; let sec=Section::read(&mut b)?; st[0]+=sec.count*sec.has_codes() as usize; st[1]+=sequences::read_count(&mut &b[..])?; let li=widest(#[inline(always)]||l.decode(&sec))?; w=widest(#[inline(always)]||s.run(b,li,out,w))?; } _=>return None} if h&1==1{break} }
 unsafe{all.set_len(w)}; Some(all) }
